#include "cli/server/dev_cluster/object_store_process.h"

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "net/aws_signature.h"
#include "platform/random.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr const char* kAccessKey = "weir";
constexpr const char* kRegion = "us-east-1";
constexpr size_t kSecretKeyBytes = 20;
constexpr std::chrono::seconds kMasterStartTimeout{60};
constexpr Milliseconds kMasterPollInterval{50};

Path get_store_directory(const Path& directory) {
  return directory / "object-store";
}

Path get_secret_key_path(const Path& directory) {
  return get_store_directory(directory) / "secret-key";
}

Path get_log_path(const Path& directory) {
  return directory / "object-store.log";
}

std::string make_bucket_url(const PortRange& ports) {
  return fmt::format("http://127.0.0.1:{}/weir", ports.get_object_store_port(0));
}

// scripts/install-object-store puts it in the build directory.
Path find_program() {
  const Path installed =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() /
      "object-store/bin/weed";
  return std::filesystem::exists(installed) ? installed : "weed";
}

Path write_identities(const Path& directory) {
  const nlohmann::json credential = {{"accessKey", kAccessKey},
                                     {"secretKey", read_file(get_secret_key_path(directory))}};
  const nlohmann::json identity = {{"name", kAccessKey},
                                   {"credentials", nlohmann::json::array({credential})},
                                   {"actions", {"Admin", "Read", "Write", "List"}}};
  const Path path = get_store_directory(directory) / "identities.json";
  write_file(path, nlohmann::json{{"identities", nlohmann::json::array({identity})}}.dump(),
             kPrivatePermissions);
  return path;
}

// In the order of their ports. Each has a second one for gRPC.
enum class Service : uint8_t { s3, master, volume, filer };

std::pair<uint16_t, uint16_t> get_service_ports(const PortRange& ports, Service service) {
  const size_t index = 2 * static_cast<size_t>(service);
  return {ports.get_object_store_port(index), ports.get_object_store_port(index + 1)};
}

std::string make_address(const PortRange& ports, Service service) {
  const auto [port, grpc_port] = get_service_ports(ports, service);
  return fmt::format("127.0.0.1:{}.{}", port, grpc_port);
}

ChildProcess start_service(const Path& directory, const PortRange& ports, Service service,
                           std::vector<std::string> arguments) {
  const auto [port, grpc_port] = get_service_ports(ports, service);
  arguments.insert(arguments.begin(), find_program());
  arguments.push_back(fmt::format("-port={}", port));
  arguments.push_back(fmt::format("-port.grpc={}", grpc_port));
  arguments.emplace_back(service == Service::s3 ? "-ip.bind=127.0.0.1" : "-ip=127.0.0.1");
  const File input = File::open("/dev/null", OpenMode::read);
  const File log = File::open(get_log_path(directory), OpenMode::append);
  try {
    return ChildProcess({.arguments = arguments,
                         .directory = get_store_directory(directory),
                         .input_descriptor = input.get_descriptor(),
                         .output_descriptor = log.get_descriptor(),
                         .error_descriptor = log.get_descriptor(),
                         .is_group_leader = true,
                         .parent_death_signal = SIGKILL});
  } catch (const Error& error) {
    throw Error(
        ErrorCode::not_found,
        "--object-store needs SeaweedFS's program `weed`; run scripts/install-object-store ({})",
        error.what());
  }
}

// A filer that starts before the master sleeps for 7 s.
void wait_for_master(const PortRange& ports) {
  net::HttpClient http({});
  const uint16_t port = get_service_ports(ports, Service::master).first;
  retry_on_error(
      {.timeout = kMasterStartTimeout, .first_delay = kMasterPollInterval},
      [](const Error&) { return true; },
      [&] { http.send({.url = fmt::format("http://127.0.0.1:{}/cluster/healthz", port)}); });
}

// `weed server` would run them all in one process, but leaves sockets with fixed names in /tmp.
std::array<ChildProcess, 4> start_services(const Path& directory, const PortRange& ports) {
  const auto start = [&](Service service, std::vector<std::string> arguments) {
    if (service != Service::master) {
      wait_for_master(ports);
    }
    return start_service(directory, ports, service, std::move(arguments));
  };
  const std::string master = "-master=" + make_address(ports, Service::master);
  return {start(Service::master, {"master", "-mdir=.", "-raftHashicorp", "-electionTimeout=1s",
                                  "-telemetry=false", "-volumeSizeLimitMB=1024"}),
          start(Service::volume, {"volume", master, "-dir=.", "-max=0"}),
          start(Service::filer, {"filer", master, "-localSocket=filer.sock"}),
          start(Service::s3, {"s3", "-filer=" + make_address(ports, Service::filer),
                              "-config=" + write_identities(directory).string(), "-port.iceberg=0",
                              "-localSocket=s3.sock"})};
}

net::ClientRequest sign_request(const Path& directory, net::ClientRequest request) {
  net::add_aws_signature({kAccessKey, read_file(get_secret_key_path(directory))}, kRegion,
                         get_unix_time(), request);
  return request;
}

}  // namespace

bool has_object_store(const Path& directory) {
  return std::filesystem::exists(get_secret_key_path(directory));
}

std::vector<std::string> prepare_object_store(const Path& directory, const PortRange& ports) {
  const Path key_path = get_secret_key_path(directory);
  if (!std::filesystem::exists(key_path)) {
    create_directories_durably(key_path.parent_path());
    write_file_atomically(key_path, encode_hex(generate_random_bytes(kSecretKeyBytes)),
                          kPrivatePermissions);
  }
  return {"object_store.url=" + make_bucket_url(ports),
          fmt::format("object_store.access_key={}", kAccessKey),
          "object_store.secret_key_file=" + key_path.lexically_relative(directory).string()};
}

ObjectStoreProcess::ObjectStoreProcess(const Path& directory, const PortRange& ports)
    : directory_(directory),
      url_(make_bucket_url(ports)),
      processes_(start_services(directory, ports)) {}

bool ObjectStoreProcess::try_write() {
  if (std::ranges::any_of(processes_,
                          [](ChildProcess& process) { return process.check_exit().has_value(); })) {
    throw Error(ErrorCode::unavailable, "the object store exited during the start; see {}",
                get_log_path(directory_).string());
  }
  try {
    http_.send(
        sign_request(directory_, {.method = "PUT", .url = url_, .is_error_status_accepted = true}));
    http_.send(
        sign_request(directory_, {.method = "PUT", .url = url_ + "/ready", .body = "ready"}));
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace weir::cli
