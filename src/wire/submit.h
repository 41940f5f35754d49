// The names that go with the messages of submit.proto.

#pragma once

#include <string_view>

namespace weir::wire {

// A push to this prefix and a branch's short name is a submit.
inline constexpr std::string_view kSubmitRefPrefix = "refs/submit/";
inline constexpr std::string_view kLandingEndpoint = "landing";
// The push option that lets a submit land commits of a protected branch, or removed ones.
inline constexpr std::string_view kReapplyOption = "reapply";

}  // namespace weir::wire
