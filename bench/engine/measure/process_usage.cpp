#include "bench/engine/measure/process_usage.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "util/text.h"

namespace weir::bench {
namespace {

// A process can exit at any time, so every failed read here counts as zero.

using ChildrenByParent = std::multimap<pid_t, pid_t>;

ChildrenByParent list_processes() {
  ChildrenByParent children;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::optional<uint64_t> pid = parse_unsigned(entry.path().filename().string());
    std::string line;
    if (!pid || !std::getline(std::ifstream(entry.path() / "stat"), line)) {
      continue;
    }
    // The line is "PID (NAME) STATE PARENT ...", and NAME can hold any character.
    char state = 0;
    pid_t parent = 0;
    std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent;
    children.emplace(parent, static_cast<pid_t>(*pid));
  }
  return children;
}

void append_children(const ChildrenByParent& children, pid_t parent, std::vector<pid_t>& output) {
  for (auto [child, end] = children.equal_range(parent); child != end; ++child) {
    output.push_back(child->second);
  }
}

double read_process_cpu_seconds(pid_t pid) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) {
    return 0;
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

uint64_t read_anonymous_bytes(pid_t pid) {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t file_pages = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> total_pages >> resident_pages >>
      file_pages;
  return (resident_pages - file_pages) * static_cast<uint64_t>(getpagesize());
}

}  // namespace

double read_cpu_seconds(const std::vector<pid_t>& parents) {
  const ChildrenByParent children = list_processes();
  std::vector<pid_t> processes = parents;
  for (const pid_t parent : parents) {
    append_children(children, parent, processes);
  }
  double seconds = 0;
  for (const pid_t pid : processes) {
    seconds += read_process_cpu_seconds(pid);
  }
  return seconds;
}

double read_own_cpu_seconds() {
  return read_process_cpu_seconds(getpid());
}

uint64_t read_accepted_connection_count() {
  // A line of names is followed by a line of their values.
  std::ifstream file("/proc/net/snmp");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == "PassiveOpens") {
        return parse_unsigned(value).value_or(0);
      }
    }
  }
  return 0;
}

MemorySampler::MemorySampler(std::vector<pid_t> roots, Clock::duration interval)
    : roots_(std::move(roots)),
      task_("memory sampler", interval, [this](const std::stop_token&) { take_sample(); }) {}

void MemorySampler::take_sample() {
  const ChildrenByParent children = list_processes();
  std::vector<pid_t> processes = roots_;
  uint64_t byte_count = 0;
  for (size_t index = 0; index < processes.size(); ++index) {
    byte_count += read_anonymous_bytes(processes[index]);
    append_children(children, processes[index], processes);
  }
  peak_bytes_ = std::max(peak_bytes_.load(), byte_count);
}

}  // namespace weir::bench
