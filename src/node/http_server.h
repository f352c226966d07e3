#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::node {

struct HttpRequest {
  std::string path;
  // What follows '?' in the target.
  std::string query;
  std::string authorization;
};

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Returns the refusal of `request`, unless it carries the monitoring token `token` or that is
// empty.
std::optional<HttpResponse> check_token(const HttpRequest& request, const std::string& token);

// Serves GET and HEAD requests, one per connection. When too many connections are open, the oldest
// is closed, so silent clients cannot block health checks.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(const HttpRequest&)>;

  HttpServer(Runtime& runtime, Handler handler);

  Status listen(const std::string& address);

 private:
  void accept_connection(std::unique_ptr<Stream> stream);
  Task<> serve_connection(std::unique_ptr<Stream> stream);

  Runtime& runtime_;
  Handler handler_;
  // Oldest first.
  std::list<TaskGroup> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace waybill::node
