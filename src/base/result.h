#pragma once

#include <fmt/core.h>

#include <concepts>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/check.h"
#include "base/error_code.h"

namespace waybill {

// An operational failure.
struct Error {
  ErrorCode code = ErrorCode::internal_error;
  std::string message;
  // False: the operation was not applied. True: it may have been applied, or may be later.
  bool outcome_unknown = false;
  // Optional bytes whose format the code defines, such as a routing delta or a primary's address.
  std::string detail;

  // Returns "<codeName>: <message>".
  std::string to_string() const { return get_code_name(code) + ": " + message; }
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// An Error on the heap, which keeps a Result small and cheap to move and destroy.
class ErrorBox {
 public:
  explicit ErrorBox(Error error) : error_(std::make_unique<Error>(std::move(error))) {}
  ErrorBox(const ErrorBox& other) : ErrorBox(other.get_error()) {}
  ErrorBox(ErrorBox&&) noexcept = default;
  ErrorBox& operator=(const ErrorBox& other) { return *this = ErrorBox(other); }
  ErrorBox& operator=(ErrorBox&&) noexcept = default;
  [[gnu::noinline]] ~ErrorBox() = default;

  Error& get_error() const {
    CHECK(error_ != nullptr, "the Result was moved");
    return *error_;
  }

 private:
  std::unique_ptr<Error> error_;
};

// A value or an Error. Accessing the absent alternative aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::convertible_to<U, T> && !std::same_as<std::remove_cvref_t<U>, Error> &&
             !std::same_as<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool ok() const { return state_.index() == 0; }

  T& value() & { return *get_value_pointer(*this); }
  const T& value() const& { return *get_value_pointer(*this); }
  T&& value() && { return std::move(value()); }
  T& operator*() & { return value(); }
  const T& operator*() const& { return value(); }
  T&& operator*() && { return std::move(value()); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

  Error& error() & { return std::get<1>(state_).get_error(); }
  const Error& error() const& { return std::get<1>(state_).get_error(); }
  Error&& error() && { return std::move(error()); }

 private:
  static auto* get_value_pointer(auto& self) {
    if (!self.ok()) [[unlikely]] {
      fail_check(__FILE__, __LINE__, "ok()", self.error().to_string());
    }
    return std::get_if<0>(&self.state_);
  }

  std::variant<T, ErrorBox> state_;
};

// Success (default-constructed: `return {};`) or an Error.
template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::in_place, std::move(error)) {}

  bool ok() const { return !error_.has_value(); }

  Error& error() & { return error_.value().get_error(); }
  const Error& error() const& { return error_.value().get_error(); }
  Error&& error() && { return std::move(error()); }

 private:
  std::optional<ErrorBox> error_;
};

using Status = Result<void>;

}  // namespace waybill

#define WAYBILL_CONCATENATE_TOKENS(left, right) left##right
#define WAYBILL_UNIQUE_NAME(counter) WAYBILL_CONCATENATE_TOKENS(waybill_result_, counter)

// NOLINTBEGIN(bugprone-macro-parentheses)
#define WAYBILL_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                  \
  if (!name.ok()) [[unlikely]]                \
  keyword std::move(name).error()

#define WAYBILL_RETURN_IF_ERROR(keyword, name, ...) \
  do {                                              \
    WAYBILL_PROPAGATE(keyword, name, __VA_ARGS__);  \
  } while (false)

#define WAYBILL_ASSIGN(keyword, name, target, ...) \
  WAYBILL_PROPAGATE(keyword, name, __VA_ARGS__);   \
  target = *std::move(name)
// NOLINTEND(bugprone-macro-parentheses)

// Return the error of a Result expression from the enclosing function or coroutine (CO_).
// Usage: ASSIGN_OR_RETURN(auto file, open_file(path)); CO_RETURN_IF_ERROR(co_await commit());
#define RETURN_IF_ERROR(...) \
  WAYBILL_RETURN_IF_ERROR(return, WAYBILL_UNIQUE_NAME(__COUNTER__), __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) \
  WAYBILL_RETURN_IF_ERROR(co_return, WAYBILL_UNIQUE_NAME(__COUNTER__), __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  WAYBILL_ASSIGN(return, WAYBILL_UNIQUE_NAME(__COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  WAYBILL_ASSIGN(co_return, WAYBILL_UNIQUE_NAME(__COUNTER__), target, __VA_ARGS__)
