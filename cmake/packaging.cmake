# `cmake --install` and the Debian packages. The client and the server are separate components.

include(GNUInstallDirs)

install(TARGETS weir git-remote-weir COMPONENT client)
install(FILES packaging/man/weir.1 packaging/man/git-remote-weir.1
        DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 COMPONENT client)
install(FILES packaging/bash-completion/weir
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions COMPONENT client)
install(DIRECTORY packaging/systemd/user DESTINATION lib/systemd COMPONENT client)
install(PROGRAMS scripts/import-repository TYPE BIN RENAME weir-import-repository COMPONENT client)
# The layout is that of the source tree, so that the relative links of the pages hold.
install(DIRECTORY docs TYPE DOC COMPONENT client)
install(FILES README.md CHANGELOG.md TYPE DOC COMPONENT client)
install(CODE "set(doc_directory ${CMAKE_INSTALL_DOCDIR})" COMPONENT client)
install(SCRIPT cmake/replace_journal_links.cmake COMPONENT client)

install(TARGETS weir-server COMPONENT server)
install(FILES packaging/man/weir-server.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8 COMPONENT server)
install(FILES packaging/systemd/weir-server.service DESTINATION lib/systemd/system COMPONENT server)
install(DIRECTORY packaging/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/weir COMPONENT server)
# The licences of the libraries that the web interface embeds.
foreach(library chart.js highlight.js marked)
  install(FILES /usr/share/doc/libjs-${library}/copyright OPTIONAL RENAME copyright.${library}
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/weir-server COMPONENT server)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Weir maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION vcs)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME weir)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The client: weir and git-remote-weir.")
# dpkg-shlibdeps adds the shared libraries. Only virtual workspaces need the programs of fuse3.
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "git (>= 1:2.31)")
set(CPACK_DEBIAN_CLIENT_PACKAGE_RECOMMENDS "ca-certificates, fuse3")

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME weir-server)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The server: one voter or edge of a cluster.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4), etcd-server (<< 3.5)")
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS "ca-certificates, weir")
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                              ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)

include(CPack)
