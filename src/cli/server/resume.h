#pragma once

#include "platform/path.h"

namespace weir::cli {

// Declares to the running voter of `config_path` that its disk is no old image, and prints what
// happens next. Throws conflict if the voter refuses.
void resume_voter(const Path& config_path);

}  // namespace weir::cli
