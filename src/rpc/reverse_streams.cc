#include "rpc/reverse_streams.h"

namespace waybill::rpc {

void ReverseStreams::add_stream(const Peer& peer, std::unique_ptr<Stream> stream) {
  const Key key{peer.name, peer.address};
  Offer& offer = offers_.try_emplace(key, *this, key).first->second;
  offer.stream = std::move(stream);
  offer.stream->set_handler(offer);
}

std::unique_ptr<Stream> ReverseStreams::take_stream(const Peer& peer) {
  const auto node = offers_.extract({peer.name, peer.address});
  return node.empty() ? nullptr : std::move(node.mapped().stream);
}

std::size_t ReverseStreams::Offer::handle_data(std::string_view /*data*/) {
  owner.offers_.erase(Key(key));
  return 0;
}

void ReverseStreams::Offer::handle_close(const Error& /*error*/) { owner.offers_.erase(Key(key)); }

}  // namespace waybill::rpc
