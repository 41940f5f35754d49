# An installation has no journal, so each link to it becomes its text and its path in the source.

cmake_path(ABSOLUTE_PATH doc_directory BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
file(GLOB_RECURSE pages "$ENV{DESTDIR}${doc_directory}/*.md")
foreach(page ${pages})
  file(READ "${page}" text)
  string(REGEX REPLACE "\\[([^]]*)\\]\\((\\.\\./)*(journal/[^)#]*)[^)]*\\)" "\\1 (`\\3` in the source)"
         text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
