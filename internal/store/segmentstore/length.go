package segmentstore

// DayRows returns the rows a day that one node is taken to scan for a job, by the dataset's size class alone.
func (c *common) DayRows(id uint32) int64 {
	view := c.view()
	dataset := view.DatasetByID(id)
	if dataset == nil {
		return typicalDayRows
	}
	p := c.placementOf(view, dataset)
	nodes := max(1, min(p.groups, activeNodes(view)/max(1, p.Holders)))
	return typicalDayRows << (2 * newestOf(dataset).SizeClass) / int64(nodes)
}
