#pragma once

#include <string>
#include <vector>

namespace weir::cli {

using TableRow = std::vector<std::string>;

// Returns the rows in aligned columns, with control characters escaped and no final newline.
std::string format_table(std::vector<TableRow> rows);

}  // namespace weir::cli
