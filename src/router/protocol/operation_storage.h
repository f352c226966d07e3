#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>

#include "messages/shard.pb.h"
#include "router/protocol/operation.h"

namespace waybill::router {

struct Context;

// Messages that keep their memory from one command to the next. Their user clears them first.
struct ReusedMessages {
  messages::GetRequest get_request;
  messages::GetReply get_reply;
  messages::WriteRequest write_request;
  messages::WriteReply write_reply;
};

// The memory of one command's Operation.
class OperationStorage {
 public:
  static constexpr std::size_t max_operation_bytes = 3072;

  // Destroys the previous operation.
  template <typename Type, typename... Arguments>
  Operation& create_operation(Arguments&&... arguments) {
    static_assert(sizeof(Type) <= sizeof(bytes_) && alignof(Type) <= alignof(std::max_align_t));
    destroy_operation();
    operation_.reset(new (bytes_.data()) Type(std::forward<Arguments>(arguments)...));
    return *operation_;
  }
  void destroy_operation() { operation_.reset(); }

  // Outlives the operation.
  ReusedMessages messages;

 private:
  struct Destroyer {
    void operator()(Operation* operation) const { std::destroy_at(operation); }
  };

  std::unique_ptr<Operation, Destroyer> operation_;
  alignas(std::max_align_t) std::array<std::byte, max_operation_bytes> bytes_;
};

// Creates the operation that runs the current command.
using OperationFactory = Operation& (*)(Context& context, OperationStorage& storage);

// The same command as a CommandHandler.
template <OperationFactory create_operation>
Task<Status> run_as_task(Context& context) {
  OperationStorage storage;
  co_return co_await run_operation(create_operation(context, storage));
}

}  // namespace waybill::router
