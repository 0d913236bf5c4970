"""The reference sensor."""
