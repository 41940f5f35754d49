#include "client/swarm/piece_downloader.h"

#include "client/daemon/daemon_client.h"
#include "client/swarm/piece_server.h"
#include "platform/machine_load.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr Milliseconds kMaxNearRoundTripTime{15};
constexpr size_t kMaxIdleConnectionCount = 64;
// A piece passes through a buffer that stays in the processor's cache.
constexpr size_t kBufferBytes = 256 * kKibibyte;
constexpr size_t kMinMainParentJobCount = 64;
constexpr size_t kMainParentConnectionCount = 3;

PieceScheduler::HostId get_host_id(const wire::proto::Host& host) {
  return compute_checksum(host.SerializeAsString());
}

// Returns the parent of most of a large transfer. The first hosts of a site have one, and all
// others wait for them. One connection would be limited by one thread at each end, so the scheduler
// gets that parent as several hosts with consecutive ids.
std::optional<PieceScheduler::HostId> find_main_parent(std::span<const PieceJobPointer> jobs) {
  absl::flat_hash_map<PieceScheduler::HostId, size_t> job_counts;
  for (const PieceJobPointer& job : jobs) {
    if (!job->sources.empty()) {
      const PieceScheduler::HostId id = get_host_id(job->sources.front());
      if (++job_counts[id] > std::max(kMinMainParentJobCount, jobs.size() * 5 / 8)) {
        return id;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

PieceDownloader::PieceDownloader(Bytes store_name, StoreDirectory& pieces,
                                 const net::TlsCredentials& identity, SwarmTraffic& traffic)
    : store_name_(std::move(store_name)),
      daemon_socket_(get_daemon_socket_path()),
      pieces_(pieces),
      traffic_(traffic),
      http_({.tls = identity, .max_idle_connection_count = kMaxIdleConnectionCount}),
      heartbeat_task_("piece heartbeat", PieceLocks::kHeartbeatInterval,
                      std::bind_front(&PieceDownloader::record_heartbeat, this)) {}

PieceDownloader::~PieceDownloader() {
  stop_source_.request_stop();
  std::list<WorkerThread> workers;  // They end after the lock's release.
  const std::scoped_lock lock(mutex_);
  workers.swap(workers_);
}

void PieceDownloader::record_claim(const wire::proto::ClaimResponse& claim) {
  auto access =
      std::make_shared<const Access>(Access{claim.trust(), encode_base64(claim.credential())});
  const std::scoped_lock lock(mutex_);
  access_ = std::move(access);
}

void PieceDownloader::add_jobs(std::span<const PieceJobPointer> jobs) {
  const std::scoped_lock lock(mutex_);
  if (workers_.empty()) {
    workers_.emplace_back([this] { run_worker(); });
  }
  if (jobs_.empty()) {
    absl::erase_if(hosts_, [&](const auto& entry) { return !scheduler_.has_host(entry.first); });
  }
  const std::optional<PieceScheduler::HostId> main_parent = find_main_parent(jobs);
  size_t main_parent_job_count = 0;
  for (const PieceJobPointer& job : jobs) {
    PieceScheduler::PieceOptions options{
        .depth = job->depth,
        .max_node_request_count = job->max_node_request_count,
        .is_node_distant = job->remote.get_round_trip_time() > kMaxNearRoundTripTime,
        .is_urgent = job->is_urgent};
    for (wire::proto::Host& host : std::exchange(job->sources, {})) {
      PieceScheduler::HostId id = get_host_id(host);
      if (options.sources.empty() && id == main_parent) {
        id += main_parent_job_count++ % kMainParentConnectionCount;
      }
      options.sources.push_back(id);
      hosts_.try_emplace(options.sources.back(), std::move(host));
    }
    job->number = scheduler_.add_piece(options, Clock::now());
    jobs_.emplace(job->number, job);
  }
  job_added_.notify_one();
  start_requests();
}

void PieceDownloader::cancel_jobs(std::span<const PieceJobPointer> jobs) {
  const std::scoped_lock lock(mutex_);
  for (const PieceJobPointer& job : jobs) {
    if (const auto entry = jobs_.find(job->number); entry != jobs_.end() && entry->second == job) {
      finish_job(*job);
    }
  }
}

void PieceDownloader::wait_for_job(const PieceJob& job, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!job_finished_.wait(lock, stop_token, [&] { return job.is_finished; })) {
    throw Error(ErrorCode::unavailable, "the transfer was cancelled");
  }
  if (job.outage) {
    throw Error(*job.outage);
  }
}

std::vector<wire::proto::Host> PieceDownloader::list_connected_hosts() const {
  const std::scoped_lock lock(mutex_);
  std::vector<wire::proto::Host> hosts;
  for (const PieceScheduler::HostId id : scheduler_.list_connected_hosts()) {
    if (hosts.size() < wire::kMaxConnectedHostCount) {
      hosts.push_back(hosts_.at(id));
    }
  }
  return hosts;
}

void PieceDownloader::start_requests() {
  if (jobs_.empty() || stop_source_.stop_requested()) {
    return;
  }
  for (PieceScheduler::Request& request : scheduler_.plan_requests(
           count_runnable_threads() / get_machine_core_count(), Clock::now())) {
    Task task{.host = request.host ? hosts_.at(*request.host) : wire::proto::Host(),
              .access = access_};
    for (const PieceScheduler::PieceNumber number : request.pieces) {
      task.jobs.push_back(jobs_.at(number));
    }
    task.request = std::move(request);
    tasks_.push_back(std::move(task));
    task_added_.notify_one();
  }
  try {
    while (workers_.size() < running_task_count_ + tasks_.size()) {
      workers_.emplace_back([this] { run_worker(); });
    }
  } catch (const Error&) {
    return;  // The tasks take turns on the threads that exist.
  }
}

void PieceDownloader::finish_job(PieceJob& job) {
  job.is_finished = true;
  scheduler_.remove_piece(job.number);
  jobs_.erase(job.number);
  job_finished_.notify_all();
}

void PieceDownloader::record_heartbeat(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (job_added_.wait(lock, stop_token, [&] { return !jobs_.empty(); })) {
    lock.unlock();
    PieceLocks::record_heartbeat(pieces_.get_path(""));
  }
}

void PieceDownloader::run_worker() {
  std::unique_lock lock(mutex_);
  while (task_added_.wait(lock, stop_source_.get_token(), [&] { return !tasks_.empty(); })) {
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    lock.unlock();
    bool has_failed = false;
    uint64_t node_bytes = 0;
    if (task.request.host) {
      has_failed = !try_download_from_host(task);
    } else {
      node_bytes = download_from_node(*task.jobs.front());
    }
    lock.lock();
    --running_task_count_;
    scheduler_.finish_request(task.request, has_failed, Clock::now(), node_bytes);
    start_requests();
  }
}

uint64_t PieceDownloader::download_from_node(PieceJob& job) {
  std::optional<Error> outage;
  Bytes piece;
  try {
    RemoteRequest request = job.request;
    request.endpoint.insert(0, wire::kPiecePrefix);
    request.body = job.body;
    job.remote.download(request, piece, wire::get_piece_content);
    traffic_.node_bytes += piece.size();
    pieces_.add_file(job.file_name, piece);
  } catch (const std::exception& exception) {
    if (const Error error = to_error(exception); is_outage(error.get_code())) {
      outage = error;
    }
  }
  publish_piece(job);
  const std::scoped_lock lock(mutex_);
  job.outage = std::move(outage);
  finish_job(job);
  return piece.size();
}

bool PieceDownloader::try_download_from_host(const Task& task) {
  try {
    Bytes ids;
    for (const PieceJobPointer& job : task.jobs) {
      ids += job->id;
    }
    const net::ClientRequest request{
        .url = fmt::format("https://{}{}/{}?ids={}&wait_ms={}", task.host.address(),
                           wire::kHostPiecePath, encode_hex(task.host.store_name()),
                           encode_hex(ids), task.request.wait.count()),
        .headers = {{wire::kHostCredentialHeader, task.access->credential}},
        .connect_timeout = task.request.stall_timeout,
        .stall_timeout = task.request.stall_timeout,
        .deadline = get_deadline_after(task.request.timeout),
        .stop_token = stop_source_.get_token(),
        .server_key_digest = task.host.key_digest()};
    read_pieces(task, *http_.open(request));
    return true;
  } catch (const std::exception& exception) {
    // After the loss of a tracker, a host may not know the node that signed the credential.
    if (to_error(exception).get_code() != ErrorCode::permission_denied) {
      return false;
    }
  }
  const std::scoped_lock lock(mutex_);
  for (const PieceScheduler::PieceNumber number : task.request.pieces) {
    scheduler_.record_absence(task.request.host.value(), number);
  }
  return true;
}

void PieceDownloader::read_pieces(const Task& task, Source& response) {
  size_t min_index = 0;
  while (const auto frame = wire::PieceFrame::read(response, min_index, task.jobs.size())) {
    min_index = frame->index + 1;
    PieceJob& job = *task.jobs[frame->index];
    if (frame->size > 0) {
      receive_piece(task, job, frame->size, response);
    } else {
      const std::scoped_lock lock(mutex_);
      scheduler_.record_absence(task.request.host.value(), job.number);
    }
  }
  if (min_index == 0) {
    // Bounds the rate of requests to a host that does not wait when it is asked to.
    sleep_unless_stopped(stop_source_.get_token(),
                         task.request.start_time + task.request.wait / 2 - Clock::now());
  }
}

void PieceDownloader::receive_piece(const Task& task, PieceJob& job, uint64_t size,
                                    Source& response) {
  thread_local Bytes buffer(kBufferBytes, '\0');
  wire::PieceVerifier verifier;
  uint64_t remaining_bytes = size;
  // Returns when the buffer is full, and throws as soon as the host is too slow.
  const auto read_part = [&] {
    const auto part = MutableByteView(buffer).first(std::min(remaining_bytes, kBufferBytes));
    for (MutableByteView rest = part; !rest.empty();) {
      const Clock::time_point start_time = Clock::now();
      const size_t count = response.read(rest);
      const Clock::duration read_time = Clock::now() - start_time;
      traffic_.host_bytes += count;
      traffic_.unreported_host_bytes += count;
      rest = rest.subspan(count);
      const std::scoped_lock lock(mutex_);
      if (count == 0 || !scheduler_.record_bytes(task.request.host.value(), count, read_time)) {
        throw Error(ErrorCode::unavailable, "the piece is truncated, or arrives too slowly");
      }
    }
    remaining_bytes -= part.size();
    const ByteView data(part.data(), part.size());
    verifier.write(data);
    if (remaining_bytes == 0 && !verifier.is_valid(task.access->trust, job.id)) {
      throw Error(ErrorCode::corruption, "the piece does not match its signed digest");
    }
    return data;
  };
  // add_file() only reports that it has failed, so the host's errors are kept here.
  std::exception_ptr host_error;
  pieces_.add_file(job.file_name, [&](File& file) {
    while (remaining_bytes > 0) {
      ByteView data;
      try {
        data = read_part();
      } catch (const Error&) {
        host_error = std::current_exception();
        throw;
      }
      file.write(data);
    }
  });
  if (host_error) {
    std::rethrow_exception(host_error);
  }
  while (remaining_bytes > 0) {
    read_part();  // The piece cannot be stored, so the caller gets it from a node.
  }
  publish_piece(job);
  const std::scoped_lock lock(mutex_);
  scheduler_.record_delivery(job.number, Clock::now());
  finish_job(job);
}

void PieceDownloader::publish_piece(const PieceJob& job) const {
  job.locks->unlock_piece(store_name_, job.id);
  try_notify(daemon_socket_, kPieceStoredMethod, job.file_name);
}

}  // namespace weir::client
