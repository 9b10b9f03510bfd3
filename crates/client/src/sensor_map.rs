//! A map whose keys are the sensors of one cell.

use pastnet_protocol::SensorId;

use crate::prefetch::prefetch_slice;

/// The values are stored by sensor number, so a look-up touches one cache line and a pass is sequential.
/// Memory is proportional to the highest number, so insert only sensors of the registry.
#[derive(Clone, Debug)]
pub struct SensorMap<T>(Vec<Option<(SensorId, T)>>);

impl<T> Default for SensorMap<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> SensorMap<T> {
    /// Returns one more than the highest sensor number.
    pub fn count_numbers(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn get(&self, sensor: SensorId) -> Option<&T> {
        let (key, value) = self.0.get(sensor.number() as usize)?.as_ref()?;
        (*key == sensor).then_some(value)
    }

    #[inline]
    pub fn get_mut(&mut self, sensor: SensorId) -> Option<&mut T> {
        let (key, value) = self.0.get_mut(sensor.number() as usize)?.as_mut()?;
        (*key == sensor).then_some(value)
    }

    #[inline]
    pub fn prefetch_value(&self, sensor: SensorId) {
        let index = sensor.number() as usize;
        prefetch_slice(self.0.get(index..=index).unwrap_or_default());
    }

    /// `sensor` must be of the same cell as the other keys.
    pub fn get_or_insert_with(&mut self, sensor: SensorId, create: impl FnOnce() -> T) -> &mut T {
        let index = sensor.number() as usize;
        if index >= self.0.capacity() {
            // Doubling would waste a third of the memory.
            self.0.reserve_exact(index + 1 + index / 16 - self.0.len());
        }
        self.0.resize_with(self.0.len().max(index + 1), || None);
        let (key, value) = self.0[index].get_or_insert_with(|| (sensor, create()));
        debug_assert_eq!(*key, sensor);
        value
    }

    /// Iterates in ascending order of the sensors, as do the following.
    pub fn iter(&self) -> impl Iterator<Item = (SensorId, &T)> {
        (self.0.iter().flatten()).map(|(sensor, value)| (*sensor, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (SensorId, &mut T)> {
        (self.0.iter_mut().flatten()).map(|(sensor, value)| (*sensor, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }
}
