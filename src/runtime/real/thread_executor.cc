#include "runtime/real/thread_executor.h"

#include <pthread.h>
#include <semaphore.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <limits>
#include <mutex>

#include "runtime/real/crash_report.h"
#include "runtime/real/resource_shortage.h"
#include "runtime/real/thread_cache.h"
#include "runtime/real/thread_priority.h"

namespace waybill {

// Of a pool whose jobs use a CPU. Read threads mostly wait for the disk.
constexpr std::size_t max_computing_thread_count = 4;
constexpr Duration thread_retry_delay = 100ms;
// Further threads of a pool that waits for the disk allocate without a cache.
constexpr std::size_t max_caching_thread_count = 2;
constexpr time_t cache_flush_idle_seconds = 1;

namespace {

// Not a condition variable: glibc's can make the notifying thread wait until a thread that it woke
// earlier has been given a CPU.
class WorkerSignal {
 public:
  WorkerSignal() { ::sem_init(&semaphore_, 0, 0); }
  WorkerSignal(const WorkerSignal&) = delete;
  WorkerSignal& operator=(const WorkerSignal&) = delete;
  ~WorkerSignal() { ::sem_destroy(&semaphore_); }

  void post() { ::sem_post(&semaphore_); }
  // A thread that stays idle returns its cached memory.
  void wait() {
    timespec deadline{};
    ::clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += cache_flush_idle_seconds;
    if (::sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &deadline) == 0) return;
    thread_cache_control.flush_cache();
    while (::sem_wait(&semaphore_) != 0) CHECK(errno == EINTR);
  }

  // The thread waits, and has not been posted.
  bool is_sleeping = false;

 private:
  sem_t semaphore_{};
};

}  // namespace

struct ThreadExecutor::Pool {
  std::optional<WorkClass> find_next_class() const {
    return shares.find_next_class([&](WorkClass each) { return !queues[each].empty(); });
  }
  std::size_t count_queued_jobs(std::size_t max_count) const {
    std::size_t count = 0;
    for (const IntrusiveList<BackgroundJob>& queue : queues) {
      for (auto job = queue.begin(); job != queue.end() && count < max_count; ++job) ++count;
    }
    return count;
  }
  bool lacks_thread(std::size_t max_thread_count) const {
    const std::size_t idle_count = thread_count - running_count;
    return thread_count < max_thread_count && count_queued_jobs(idle_count + 1) > idle_count;
  }

  // An ordered pool uses only that of class point.
  PerWorkClass<IntrusiveList<BackgroundJob>> queues;
  FairShares shares;
  // By the index of the thread. A job wakes the first that sleeps, so the later ones stay idle.
  std::deque<WorkerSignal> signals;
  // Only the loop thread uses it, so it needs no lock.
  std::size_t thread_count = 0;
  std::size_t running_count = 0;
};

struct ThreadExecutor::State {
  bool is_running(const BackgroundJob& job) const {
    return std::ranges::count(running_jobs, &job) > 0;
  }

  FileDescriptor completion_event{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  // Guards all members below, and the list hooks of submitted jobs.
  std::mutex mutex;
  std::array<Pool, thread_pool_count> pools;
  std::vector<const BackgroundJob*> running_jobs;
  IntrusiveList<BackgroundJob> completed_jobs;
  bool is_stopping = false;
};

ThreadExecutor::ThreadExecutor(Runtime& runtime, EventLoop& loop, std::size_t read_thread_count)
    : runtime_(runtime),
      loop_(loop),
      read_thread_count_(read_thread_count),
      state_(std::make_shared<State>()),
      tasks_(runtime, WorkClass::point) {
  // Edge-triggered, so the counter never has to be read.
  loop.add_descriptor(state_->completion_event.get(), EPOLLIN | EPOLLET, *this);
  loop.add_urgent_descriptor(state_->completion_event.get(), EPOLLIN | EPOLLET, *this);
}

ThreadExecutor::~ThreadExecutor() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->is_stopping = true;
  }
  for (Pool& pool : state_->pools) {
    for (WorkerSignal& signal : pool.signals) signal.post();
  }
  for (std::thread& thread : threads_) thread.join();
  // Only detached jobs remain.
  IntrusiveList<BackgroundJob> jobs;
  {
    const std::lock_guard lock(state_->mutex);
    jobs.swap(state_->completed_jobs);
    jobs.splice(jobs.end(), deferred_jobs_);
    for (Pool& pool : state_->pools) {
      for (IntrusiveList<BackgroundJob>& queue : pool.queues) jobs.splice(jobs.end(), queue);
    }
  }
  jobs.clear_and_dispose(std::default_delete<BackgroundJob>());
}

std::size_t ThreadExecutor::get_max_thread_count(ThreadPool pool) const {
  if (pool == ThreadPool::resolver) return std::numeric_limits<std::size_t>::max();
  if (pool == ThreadPool::read) return read_thread_count_;
  return is_ordered(pool) ? 1 : std::min(read_thread_count_, max_computing_thread_count);
}

void ThreadExecutor::submit_job(BackgroundJob& job) {
  if (!job.is_detached || is_ordered(job.pool)) return enqueue_job(job);
  deferred_jobs_.push_back(job);
  loop_.request_end_of_turn(*this, false);
}

void ThreadExecutor::handle_end_of_turn() {
  while (!deferred_jobs_.empty()) {
    BackgroundJob& job = deferred_jobs_.front();
    job.unlink();
    enqueue_job(job);
  }
}

void ThreadExecutor::enqueue_job(BackgroundJob& job) {
  const ThreadPool pool_id = job.pool;
  Pool& pool = state_->pools[to_underlying(pool_id)];
  bool needs_thread = false;
  WorkerSignal* signal = nullptr;
  {
    const std::lock_guard lock(state_->mutex);
    const auto sleeping = std::ranges::find_if(pool.signals, &WorkerSignal::is_sleeping);
    if (sleeping != pool.signals.end()) {
      signal = &*sleeping;
      signal->is_sleeping = false;
    }
    pool.queues[is_ordered(pool_id) ? WorkClass::point : job.waiter.context.work_class].push_back(
        job);
    needs_thread = pool.lacks_thread(get_max_thread_count(pool_id));
  }
  if (signal != nullptr) signal->post();
  if (needs_thread && !add_thread(pool_id) && tasks_.get_task_count() == 0) {
    tasks_.spawn(retry_thread_creation());
  }
}

bool ThreadExecutor::add_thread(ThreadPool pool_id) {
  Pool& pool = state_->pools[to_underlying(pool_id)];
  if (const std::lock_guard lock(state_->mutex); pool.signals.size() == pool.thread_count) {
    pool.signals.emplace_back();
  }
  std::optional<std::thread> thread = start_thread(
      [state = state_, pool_id, index = pool.thread_count] { run_worker(state, pool_id, index); });
  if (!thread) return false;
  ++pool.thread_count;
  if (pool_id == ThreadPool::resolver) {
    thread->detach();
  } else {
    threads_.push_back(*std::move(thread));
  }
  return true;
}

Task<> ThreadExecutor::retry_thread_creation() {
  WAYBILL_LOG(runtime_, warning, "thread_creation_failed",
              "the process is at its limit of threads or memory; jobs wait for a thread");
  for (bool is_lacking = true; is_lacking;) {
    co_await sleep_for(runtime_, thread_retry_delay);
    is_lacking = false;
    for (std::size_t index = 0; index < thread_pool_count; ++index) {
      const auto pool_id = static_cast<ThreadPool>(index);
      std::unique_lock lock(state_->mutex);
      if (!state_->pools[index].lacks_thread(get_max_thread_count(pool_id))) continue;
      lock.unlock();
      is_lacking = true;
      add_thread(pool_id);
    }
  }
}

void ThreadExecutor::detach_job(std::unique_ptr<BackgroundJob> job) {
  const std::lock_guard lock(state_->mutex);
  if (state_->is_running(*job)) {
    job.release()->is_detached = true;
  } else {
    job->unlink();
  }
}

void ThreadExecutor::run_worker(const std::shared_ptr<State>& state, ThreadPool pool_id,
                                std::size_t thread_index) {
  constexpr const char* thread_names[thread_pool_count] = {
      "log", "storage", "bulk", "read", "compute", "scan", "maintenance", "resolver"};
  ::pthread_setname_np(::pthread_self(), thread_names[to_underlying(pool_id)]);
  if (pool_id != ThreadPool::log && pool_id != ThreadPool::read) mark_thread_as_background();
  if (pool_id == ThreadPool::compute || pool_id == ThreadPool::scan) {
    reduce_thread_weight();
  } else if (thread_index >= max_caching_thread_count) {
    thread_cache_control.disable_cache();
  }
  const SignalStack signal_stack;
  Pool& pool = state->pools[to_underlying(pool_id)];
  std::unique_lock lock(state->mutex);
  WorkerSignal& signal = pool.signals[thread_index];
  while (true) {
    while (!state->is_stopping && !pool.find_next_class()) {
      signal.is_sleeping = true;
      lock.unlock();
      signal.wait();
      lock.lock();
    }
    if (state->is_stopping) return;
    const WorkClass work_class = *pool.find_next_class();
    pool.shares.begin_service(work_class);
    BackgroundJob& job = pool.queues[work_class].front();
    job.unlink();
    state->running_jobs.push_back(&job);
    ++pool.running_count;
    lock.unlock();
    const MonotonicTime start_time = read_boot_clock();
    job.run();
    const Duration duration = read_boot_clock() - start_time;
    lock.lock();
    pool.shares.charge_cost(work_class, to_microseconds(duration));
    --pool.running_count;
    std::erase(state->running_jobs, &job);
    if (state->is_stopping && pool_id == ThreadPool::resolver) {
      delete &job;
      return;
    }
    const bool is_signalled = !state->completed_jobs.empty();
    state->completed_jobs.push_back(job);
    lock.unlock();
    if (!is_signalled) ::eventfd_write(state->completion_event.get(), 1);
    lock.lock();
  }
}

void ThreadExecutor::handle_events(std::uint32_t /*events*/) {
  IntrusiveList<BackgroundJob> jobs;
  {
    const std::lock_guard lock(state_->mutex);
    jobs.swap(state_->completed_jobs);
  }
  while (!jobs.empty()) {
    BackgroundJob& job = jobs.front();
    jobs.pop_front();
    finish_job(runtime_.get_scheduler(), job);
  }
}

}  // namespace waybill
