#include "config/catalog/group_commit.h"

namespace waybill::config {
namespace {

constexpr std::size_t max_edit_count = 256;
constexpr std::size_t max_change_bytes = 8 * mebibyte;

}  // namespace

Task<> GroupCommit::commit_edit(Edit edit) {
  const auto request =
      std::make_shared<Request>(Request{std::move(edit), Condition(context_.runtime)});
  requests_.push_back(request);
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_commits());
  while (!request->is_committed) co_await request->committed.wait();
}

Task<> GroupCommit::run_commits() {
  while (!requests_.empty()) {
    std::size_t edit_count = 0;
    co_await context_.commit_until_done([&]() -> Plan {
      CatalogChange change;
      for (edit_count = 0; edit_count < std::min(requests_.size(), max_edit_count) &&
                           change.ByteSizeLong() < max_change_bytes;
           ++edit_count) {
        const std::shared_ptr<Request> request = requests_[edit_count].lock();
        if (request && !request->edit(change)) break;
      }
      return change;
    });
    for (; edit_count > 0; --edit_count, requests_.pop_front()) {
      const std::shared_ptr<Request> request = requests_.front().lock();
      if (!request) continue;
      request->is_committed = true;
      request->committed.notify_all();
    }
  }
  is_running_ = false;
}

}  // namespace waybill::config
