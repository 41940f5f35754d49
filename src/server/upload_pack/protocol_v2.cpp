#include "server/upload_pack/protocol_v2.h"

#include "server/upload_pack/fetch.h"
#include "server/upload_pack/ref_listing.h"
#include "util/text.h"

namespace weir::server::upload_pack {
namespace {

// The total length of the prefixes of one ls-refs command.
constexpr size_t kMaxRefPrefixBytes = 64 * kMebibyte;

// A request of version 2: a command, capabilities, then arguments.
class Command {
 public:
  // Reads up to the arguments. The name is empty if the request is only a flush packet.
  Command(git::PacketReader& input, git::HashAlgorithm algorithm) : input_(input) {
    std::string object_format(git::to_string(git::HashAlgorithm::sha1));
    git::Packet packet = input.read_packet();
    for (size_t count = 1; packet.is_data(); packet = input.read_packet()) {
      check_count(count++, kMaxRepeatedLineCount, "capabilities");
      std::string_view line = packet.get_line();
      if (consume_prefix(line, "command=")) {
        name_ = line;
      } else if (consume_prefix(line, "object-format=")) {
        object_format = line;
      } else if (!line.starts_with("agent=") && !line.starts_with("server-option=")) {
        throw Error(ErrorCode::invalid_input, "unknown capability {}", quote_text(line));
      }
    }
    has_arguments_ = packet.type == git::PacketType::delimiter;
    if (has_arguments_ || !name_.empty()) {
      check_object_format(object_format, algorithm);
    }
  }

  const std::string& get_name() const { return name_; }
  bool is_empty() const { return name_.empty() && !has_arguments_; }

  // Passes each argument to `parse`, which returns false for one that it does not know.
  void read_arguments(absl::FunctionRef<bool(std::string_view)> parse) const {
    if (!has_arguments_) {
      return;
    }
    git::Packet packet = input_.read_packet();
    for (size_t count = 1; packet.is_data(); packet = input_.read_packet()) {
      check_count(count++, kMaxRequestIdCount + kMaxRepeatedLineCount, "arguments");
      if (!parse(packet.get_line())) {
        throw Error(ErrorCode::invalid_input, "unknown {} argument {}", name_,
                    quote_text(packet.get_line()));
      }
    }
    if (packet.type != git::PacketType::flush) {
      throw Error(ErrorCode::invalid_input, "expected a flush packet after the {} arguments",
                  name_);
    }
    read_request_end(input_);
  }

 private:
  git::PacketReader& input_;
  std::string name_;
  bool has_arguments_ = false;
};

void serve_ls_refs(Exchange& exchange, const Command& command) {
  RefListingOptions options;
  size_t prefix_bytes = 0;
  command.read_arguments([&](std::string_view line) {
    if (consume_prefix(line, "ref-prefix ")) {
      prefix_bytes += line.size();
      check_count(prefix_bytes, kMaxRefPrefixBytes, "bytes of ref prefixes");
      options.prefixes.emplace_back(line);
    } else if (line == "peel") {
      options.has_peeled_values = true;
    } else if (line == "symrefs") {
      options.has_symbolic_targets = true;
    } else if (line == "unborn") {
      options.has_unborn_head = true;
    } else {
      return false;
    }
    return true;
  });
  const RefSnapshot refs = exchange.read_refs();
  write_ref_listing(exchange.get_output(), refs, std::move(options));
  exchange.write_flush_packet();
}

// Returns whether the pack follows.
bool write_acknowledgments(Exchange& exchange, const Fetch& fetch, bool may_be_ready) {
  const bool is_ready = may_be_ready && fetch.is_ready();
  exchange.write_line("acknowledgments");
  if (fetch.get_common_ids().empty()) {
    exchange.write_line("NAK");
  }
  for (const git::ObjectId& id : fetch.get_common_ids()) {
    exchange.write_line(fmt::format("ACK {}", id));
  }
  if (is_ready) {
    exchange.write_line("ready");
  }
  exchange.get_output().write(is_ready ? git::kDelimiterPacket : git::kFlushPacket);
  return is_ready;
}

void serve_fetch(Exchange& exchange, const Command& command) {
  const git::HashAlgorithm algorithm = exchange.get_repository().get_algorithm();
  FetchRequest request;
  bool waits_for_done = false;
  command.read_arguments([&](std::string_view line) {
    if (line == "done") {
      request.is_done = true;
    } else if (line == "wait-for-done") {
      waits_for_done = true;
    } else {
      return request.try_parse_line(algorithm, line) || request.try_parse_flag(line);
    }
    return true;
  });
  if (request.wants.empty() && !waits_for_done) {
    return;
  }

  const bool is_negotiating = !request.is_done && (waits_for_done || !request.haves.empty());
  // Only the last section of a response can hold keepalives.
  const bool has_pack_section =
      !is_negotiating && !request.is_deepening() && exchange.admit_for_pack("packfile");
  exchange.admit(CostClass::small);
  Fetch fetch(exchange, request);
  if (is_negotiating && !write_acknowledgments(exchange, fetch, !waits_for_done)) {
    return;
  }
  if (request.is_deepening()) {
    exchange.write_line("shallow-info");
    fetch.update_shallow_boundary();
    exchange.get_output().write(git::kDelimiterPacket);
  }
  if (!has_pack_section) {
    exchange.write_line("packfile");
  }
  fetch.send_pack(git::kMaxBandDataSize);
}

void serve_object_info(Exchange& exchange, const Command& command) {
  Repository& repository = exchange.get_repository();
  std::vector<git::ObjectId> ids;
  bool has_size = false;
  bool has_type = false;
  command.read_arguments([&](std::string_view line) {
    if (consume_prefix(line, "oid ")) {
      ids.push_back(git::ObjectId::parse_hex(repository.get_algorithm(), line));
      return true;
    }
    has_size |= line == "size";
    has_type |= line == "type";
    return line == "size" || line == "type";
  });

  exchange.admit(CostClass::small);
  const storage::ObjectReader reader = repository.open_reader(ids);
  if (has_size) {
    exchange.write_line("size");
  }
  if (has_type) {
    exchange.write_line("type");
  }
  for (const git::ObjectId& id : ids) {
    std::string line = id.to_hex();
    if (const std::optional<storage::Ordinal> ordinal = reader.find(id)) {
      line += has_size ? fmt::format(" {}", reader.get_size(*ordinal)) : "";
      line += has_type ? fmt::format(" {}", git::to_string(reader.get_type(*ordinal))) : "";
    } else {
      line += ' ';
    }
    exchange.write_line(line);
  }
  exchange.write_flush_packet();
}

}  // namespace

void advertise_v2(Exchange& exchange) {
  const git::HashAlgorithm algorithm = exchange.get_repository().get_algorithm();
  exchange.write_line("version 2");
  exchange.write_line(kAgent);
  exchange.write_line("ls-refs=unborn");
  exchange.write_line("fetch=shallow wait-for-done filter");
  exchange.write_line("server-option");
  exchange.write_line(fmt::format("object-format={}", git::to_string(algorithm)));
  exchange.write_line("object-info=size type");
  exchange.write_flush_packet();
}

void serve_v2(Exchange& exchange, git::PacketReader& input) {
  const Command command(input, exchange.get_repository().get_algorithm());
  if (command.get_name() == "ls-refs") {
    serve_ls_refs(exchange, command);
  } else if (command.get_name() == "fetch") {
    serve_fetch(exchange, command);
  } else if (command.get_name() == "object-info") {
    serve_object_info(exchange, command);
  } else if (!command.is_empty()) {
    throw Error(ErrorCode::invalid_input, "unknown command {}", quote_text(command.get_name()));
  }
}

}  // namespace weir::server::upload_pack
