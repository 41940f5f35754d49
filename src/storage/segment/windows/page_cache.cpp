// The client checks backups with whole entry tables, so it constructs no PageCache. The tables'
// code still refers to these two methods.

#include "storage/segment/page_cache.h"

namespace weir::storage {

void PageCache::insert(Slot& /*slot*/, ByteView /*page*/) {}

void PageCache::erase(Slot& /*slot*/) {}

}  // namespace weir::storage
