# No exhibit of two sites between which a device had moved

- **Found by** an independent tester (a model instance).
- **Symptom.** `exhibit --total` failed, because the devices were out of order.
- **Cause.** A device's rank at one site overwrote its rank at the other.
- **Fix.** Each device is placed after all newer devices of all its sites.
- **Test.** `moved_device_follows_the_newer_devices_of_all_its_sites`.
- **Cost.** None.
