#include "server/http/json_body.h"

#include "util/json_parser.h"

namespace weir::server {

nlohmann::json read_json_object(net::Request& request, uint64_t limit_bytes) {
  nlohmann::json value = parse_json(request.read_body(limit_bytes));
  if (!value.is_object()) {
    throw Error(ErrorCode::invalid_input, "the request body is not a JSON object");
  }
  return value;
}

std::optional<std::string> find_string_field(const nlohmann::json& object,
                                             const std::string& name) {
  const auto field = object.find(name);
  if (field == object.end()) {
    return std::nullopt;
  }
  if (!field->is_string()) {
    throw Error(ErrorCode::invalid_input, "field '{}' is not a string", name);
  }
  return field->get<std::string>();
}

std::string get_string_field(const nlohmann::json& object, const std::string& name) {
  std::optional<std::string> value = find_string_field(object, name);
  if (!value) {
    throw Error(ErrorCode::invalid_input, "field '{}' is required", name);
  }
  return std::move(*value);
}

std::vector<std::string> get_string_list_field(const nlohmann::json& object,
                                               const std::string& name) {
  const nlohmann::json list = object.value(name, nlohmann::json::array());
  if (!list.is_array() || !std::ranges::all_of(list, &nlohmann::json::is_string)) {
    throw Error(ErrorCode::invalid_input, "field '{}' is not an array of strings", name);
  }
  return list;
}

void send_json(net::Response& response, const nlohmann::json& value) {
  response.send(net::kJsonContentType,
                value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace weir::server
