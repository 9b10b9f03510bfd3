# The dashboard's test clicked before the map had refreshed

- **Symptom.** On a loaded machine, a click on the edge of a declared sensor selected its neighbour.
- **Wrong guess.** The planner's new cells. The test passes with them.
- **Cause.** The test waited for the plot and the list of declarations, but the map refreshes on its own timer. Until then the sensor has an ordinary marker, and the neighbour is what is drawn at that point.
- **Fix.** The test first waits until the map lists the sensor as its topmost marker, declared compromised.
- **Test.** With each response of the map delayed by 25 s, the earlier test selects the neighbour, and the present one passes.
