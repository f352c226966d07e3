#include "runtime/work_class.h"

namespace waybill {
namespace {

// Each class has this many times the share of the next. See journal/scheduler.md.
constexpr std::uint64_t share_ratio = 4;
constexpr PerWorkClass<std::uint64_t> cost_factors{
    {1, share_ratio, share_ratio* share_ratio, share_ratio* share_ratio* share_ratio}};

}  // namespace

void FairShares::charge_cost(WorkClass work_class, std::uint64_t cost) {
  finish_tags_[work_class] = get_start_tag(work_class) + cost * cost_factors[work_class];
}

}  // namespace waybill
