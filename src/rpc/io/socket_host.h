#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "rpc/io/stream_batch.h"
#include "runtime/reactor.h"

namespace waybill::rpc {

// The part of an I/O thread that runs on its reactor. It reads and writes sockets and runs short
// jobs for the state loop. It interprets none of the sockets' bytes, so it can answer nothing by
// itself.
class SocketHost {
 public:
  // The state loop's end. Its methods are called there, in the order of the events.
  class Owner {
   public:
    virtual void handle_batch(const StreamBatch& batch) = 0;
    virtual void handle_close(StreamId id, const Error& error) = 0;
    // Answers return_stream. `stream` is null if it stays here.
    virtual void handle_return(StreamId id, std::unique_ptr<DetachedStream> stream) = 0;

   protected:
    ~Owner() = default;
  };

  // All methods but the destructor are for the reactor's thread.
  SocketHost(Reactor& reactor, Owner& owner);
  ~SocketHost();

  // These ignore a stream that has been closed.
  void add_stream(StreamId id, DetachedStream& stream);
  void handle_batch(const StreamBatch& batch);
  void close_stream(StreamId id);
  void return_stream(StreamId id);

 private:
  class Socket;

  Socket* find_socket(StreamId id) const;
  void post_to_owner(Reactor::Message message);

  Reactor& reactor_;
  Owner& owner_;
  BatchSender sender_;
  absl::flat_hash_map<StreamId, std::unique_ptr<Socket>> sockets_;
};

}  // namespace waybill::rpc
