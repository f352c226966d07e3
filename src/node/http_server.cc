#include "node/http_server.h"

#include <absl/strings/escaping.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/bytes.h"
#include "node/version.h"
#include "runtime/buffered_stream.h"
#include "security/scram.h"

namespace waybill::node {
namespace {

namespace http = boost::beast::http;
using Parser = http::request_parser<http::empty_body>;

constexpr std::size_t max_connection_count = 64;
constexpr std::uint32_t max_header_bytes = 8 * kibibyte;
constexpr Duration transfer_timeout = 10s;

// Fails with protocol_error if the request is malformed or too large.
Task<Status> read_header(BufferedStream& stream, Parser& parser, MonotonicTime deadline) {
  parser.header_limit(max_header_bytes);
  while (!parser.is_header_done()) {
    CO_RETURN_IF_ERROR(co_await stream.read_at_least(stream.get_input().size() + 1, deadline));
    const std::string_view input = stream.get_input();
    boost::beast::error_code error;
    stream.consume_input(parser.put(boost::asio::const_buffer(input.data(), input.size()), error));
    if (error && error != http::error::need_more) {
      co_return make_error(ErrorCode::protocol_error, "invalid request: {}", error.message());
    }
  }
  co_return Status();
}

std::string format_header(const HttpResponse& response) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\n"
      "Content-Type: {}\r\n"
      "Content-Length: {}\r\n"
      "Server: waybill/{}\r\n"
      "Connection: close\r\n"
      "Allow: GET, HEAD\r\n"
      "Cache-Control: no-store\r\n"
      "Content-Security-Policy: default-src 'self'; frame-ancestors 'none'\r\n"
      "X-Content-Type-Options: nosniff\r\n"
      "{}\r\n",
      response.status,
      std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.content_type, response.body.size(), get_product_version(),
      response.status == 401 ? "WWW-Authenticate: Basic realm=\"waybill\"\r\n" : "");
}

HttpRequest convert_request(const Parser::value_type& message) {
  const std::string_view target = message.target();
  const std::string_view path = target.substr(0, target.find('?'));
  return {std::string(path), std::string(target.substr(std::min(path.size() + 1, target.size()))),
          std::string(message[http::field::authorization])};
}

// Returns the token of "Bearer <token>", or the password of "Basic <base64 of user:password>".
std::string extract_token(const std::string& authorization) {
  std::string argument = authorization.substr(authorization.find(' ') + 1);
  if (authorization.starts_with("Bearer ")) return argument;
  std::string login;
  if (!authorization.starts_with("Basic ") || !absl::Base64Unescape(argument, &login)) return {};
  return login.substr(login.find(':') + 1);
}

}  // namespace

std::optional<HttpResponse> check_token(const HttpRequest& request, const std::string& token) {
  if (token.empty() || security::are_secrets_equal(extract_token(request.authorization), token)) {
    return std::nullopt;
  }
  return HttpResponse{401, "the monitoring token is required\n"};
}

HttpServer::HttpServer(Runtime& runtime, Handler handler)
    : runtime_(runtime), handler_(std::move(handler)) {}

Status HttpServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(listener_, runtime_.get_network().listen(address, Channel::client,
                                                            [this](std::unique_ptr<Stream> stream) {
                                                              accept_connection(std::move(stream));
                                                            }));
  return {};
}

void HttpServer::accept_connection(std::unique_ptr<Stream> stream) {
  connections_.remove_if([](const TaskGroup& task) { return task.get_task_count() == 0; });
  if (connections_.size() == max_connection_count) connections_.pop_front();
  connections_.emplace_back(runtime_).spawn_inline(serve_connection(std::move(stream)));
}

Task<> HttpServer::serve_connection(std::unique_ptr<Stream> stream) {
  BufferedStream connection(runtime_, std::move(stream));
  Parser parser;
  const Status status =
      co_await read_header(connection, parser, runtime_.get_deadline_after(transfer_timeout));
  if (!status.ok() && status.error().code != ErrorCode::protocol_error) co_return;

  const http::verb method = parser.get().method();
  HttpResponse response{405, "only GET and HEAD are supported\n"};
  if (!status.ok()) {
    response = {400, status.error().message + "\n"};
  } else if (method == http::verb::get || method == http::verb::head) {
    const HttpRequest request = convert_request(parser.get());
    response = co_await handler_(request);
  }
  connection.write(format_header(response));
  if (method != http::verb::head) connection.write(response.body);
  // The connection closes whether or not the client has read everything.
  (void)co_await connection.wait_until_sent(runtime_.get_deadline_after(transfer_timeout));
}

}  // namespace waybill::node
