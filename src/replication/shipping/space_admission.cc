#include "replication/shipping/space_admission.h"

#include <algorithm>

namespace waybill::replication {

void SpaceAdmission::observe_progress() {
  if (!is_exhausted()) {
    exhaustion_time_.reset();
  } else if (!exhaustion_time_) {
    WAYBILL_PROBE(context_.runtime, "quorum_lacked_disk_space");
    exhaustion_time_ = context_.runtime.get_monotonic_time();
  }
}

Duration SpaceAdmission::get_exhausted_duration() const {
  if (!exhaustion_time_ || !is_exhausted()) return {};
  return context_.runtime.get_monotonic_time() - *exhaustion_time_;
}

bool SpaceAdmission::has_limited_voter() const {
  const auto is_limited = [this](const FollowerProgress& follower) {
    return follower.log_limit_bytes && follower.is_voter && core_.is_available(follower);
  };
  return context_.store.get_ballast()->find_log_limit() ||
         std::ranges::any_of(core_.find_primary_role()->followers, is_limited);
}

bool SpaceAdmission::has_ample_space() const {
  if (!has_limited_voter()) return true;
  return is_quorum(core_.get_members(), [&](const std::string& name) {
    const FollowerProgress* follower = core_.find_progress(name);
    if (follower == nullptr) return !context_.store.get_ballast()->find_log_limit();
    return core_.is_available(*follower) && !follower->log_limit_bytes;
  });
}

bool SpaceAdmission::has_quorum(LogIndex index) const {
  if (!has_limited_voter()) return true;
  const std::optional<std::uint64_t> own_limit = context_.store.get_ballast()->find_log_limit();
  const EntryCache& cache = log_.get_cache();
  const auto has_space = [&](std::optional<std::uint64_t> limit_bytes, LogIndex durable_index) {
    if (!limit_bytes) return true;
    if (durable_index >= index) return *limit_bytes > 0;
    // Such a member lacks more than any limit, or needs a rebuild.
    if (durable_index + 1 < cache.get_first_index()) return false;
    return cache.get_bytes_after(durable_index) - cache.get_bytes_after(index) < *limit_bytes;
  };
  return is_quorum(core_.get_members(), [&](const std::string& name) {
    const FollowerProgress* follower = core_.find_progress(name);
    if (follower == nullptr) return has_space(own_limit, log_.get_durable_index());
    return core_.is_available(*follower) &&
           has_space(follower->log_limit_bytes, follower->durable_index);
  });
}

}  // namespace waybill::replication
