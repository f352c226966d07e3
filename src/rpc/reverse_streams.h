#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "rpc/method.h"
#include "runtime/network.h"

namespace waybill::rpc {

// The unused streams that peers have opened with Server::offer_reverse_stream, one per peer.
class ReverseStreams {
 public:
  // Replaces an earlier stream of `peer`. A stream is dropped when it closes or delivers data.
  void add_stream(const Peer& peer, std::unique_ptr<Stream> stream);
  // Returns null if `peer` offers none. Otherwise the caller must set the stream's handler.
  std::unique_ptr<Stream> take_stream(const Peer& peer);
  void clear() { offers_.clear(); }

 private:
  // The peer's name and address.
  using Key = std::pair<std::string, std::string>;

  struct Offer final : StreamHandler {
    Offer(ReverseStreams& streams, Key peer_key) : owner(streams), key(std::move(peer_key)) {}

    std::size_t handle_data(std::string_view data) override;
    void handle_close(const Error& error) override;

    ReverseStreams& owner;
    Key key;
    std::unique_ptr<Stream> stream;
  };

  std::map<Key, Offer> offers_;
};

}  // namespace waybill::rpc
