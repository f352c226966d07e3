# `cmake --install` and the Debian package (target `package`).

include(GNUInstallDirs)
install(TARGETS waybill)
foreach(role config router shard spare)
  # A stopping router finishes its running commands, however long an updateMany takes.
  set(stop_timeout 30s)
  if(role STREQUAL router)
    set(stop_timeout 1h)
  endif()
  configure_file(waybill.service.in waybill-${role}@.service)
  install(FILES "${CMAKE_CURRENT_BINARY_DIR}/waybill-${role}@.service"
    DESTINATION lib/systemd/system)
endforeach()
install(FILES waybill-archive.service waybill-backup.service waybill-backup.timer
  DESTINATION lib/systemd/system)
install(FILES waybill.sysusers DESTINATION lib/sysusers.d RENAME waybill.conf)
install(FILES alerts.yml DESTINATION "${CMAKE_INSTALL_DATADIR}/waybill")
install(DIRECTORY examples DESTINATION "${CMAKE_INSTALL_DATADIR}/waybill")
# In the layout of the repository, so that the pages' links hold.
install(DIRECTORY ../docs ../journal DESTINATION "${CMAKE_INSTALL_DOCDIR}")
install(FILES ../README.md ../CHANGELOG.md DESTINATION "${CMAKE_INSTALL_DOCDIR}")

# The notices of the libraries that the binary contains, as their Debian packages state them.
foreach(package libabsl-dev libboost1.81-dev libbson-dev libbz2-dev libcli11-dev libfmt-dev
    libgcc-12-dev libicu-dev libidn-dev libintelrdfpmath-dev libjemalloc-dev liblz4-dev libpcre2-dev
    libprotobuf-dev librocksdb-dev libsnappy-dev libssl-dev libstdc++-12-dev libtomlplusplus-dev
    liblingua-stopwords-perl libstemmer-dev libxxhash-dev libzstd-dev zlib1g-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice)
  install(FILES "${notice}" DESTINATION "${CMAKE_INSTALL_DOCDIR}/licenses" RENAME ${package})
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Waybill maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "sharded document store with the MongoDB wire protocol")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "One binary runs routers, shard members and config members.
It also has the tools that operate, back up and benchmark a cluster.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA "${CMAKE_CURRENT_SOURCE_DIR}/postinst")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
