# `cmake --install` and the Debian package (target `package`).

include(GNUInstallDirs)
install(TARGETS waybill)
foreach(role config router shard)
  configure_file(waybill.service.in waybill-${role}@.service)
  install(FILES "${CMAKE_CURRENT_BINARY_DIR}/waybill-${role}@.service"
    DESTINATION lib/systemd/system)
endforeach()
install(FILES waybill.sysusers DESTINATION lib/sysusers.d RENAME waybill.conf)
install(FILES alerts.yml DESTINATION "${CMAKE_INSTALL_DATADIR}/waybill")
install(DIRECTORY examples DESTINATION "${CMAKE_INSTALL_DATADIR}/waybill")
install(DIRECTORY ../docs/ DESTINATION "${CMAKE_INSTALL_DOCDIR}")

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
