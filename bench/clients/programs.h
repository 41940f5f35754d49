// The command lines of the two real clients.

#pragma once

#include <string>
#include <vector>

#include "bench/measure/subprocess.h"
#include "bench/target/source_repository.h"

namespace weir::bench {

enum class ClientKind {
  weir,       // The `weir` program.
  git,        // Stock Git.
  light,      // The native protocol in process: verifies hashes and writes no files.
  light_git,  // Likewise, with the requests that stock Git makes.
};

std::string_view get_client_name(ClientKind kind);

inline bool uses_native_protocol(ClientKind kind) {
  return kind == ClientKind::weir || kind == ClientKind::light;
}

struct Programs {
  std::string weir;
  std::string git = "git";
};

// Makes every program that is started later ignore the user's and the system's Git configuration.
// Call it before any thread starts.
void isolate_git_configuration();

// Returns `weir clone` into the current directory's subdirectory `name`, followed by `options`.
Arguments make_weir_clone_command(const Programs& programs, const std::string& url,
                                  const std::string& name, const NamedProfile& profile,
                                  const Arguments& options);

// Returns `git clone --no-checkout`, likewise. The clone is configured as an expert would configure
// one of `concurrent_count` clients on this machine.
Arguments make_git_clone_command(const Programs& programs, const std::string& url,
                                 const std::string& name, size_t concurrent_count,
                                 const Arguments& options);

// Returns the commands that check out `revision` in the clone `name`, with a sparse index.
std::vector<Arguments> make_git_checkout_commands(const Programs& programs, const std::string& name,
                                                  const NamedProfile& profile,
                                                  const std::string& revision);

}  // namespace weir::bench
