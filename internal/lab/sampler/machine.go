package main

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorBytes = 512

// machine is the kernel's totals.
type machine struct {
	Cores int `json:"cores"`
	// CPU has the seconds of all cores in each state.
	CPU map[string]float64 `json:"cpu"`
	// Stalled has the seconds in which some task waited for each resource, if the kernel counts them.
	Stalled map[string]float64 `json:"stalled"`
	Disks   map[string]disk    `json:"disks"`
	Links   map[string]link    `json:"links"`
	// Resent counts TCP's retransmitted segments.
	Resent *float64 `json:"resent"`
}

type disk struct {
	BusyS   float64 `json:"busy_s"`
	Read    uint64  `json:"read"`
	Written uint64  `json:"written"`
}

type link struct {
	BytesIn    uint64 `json:"bytes_in"`
	BytesOut   uint64 `json:"bytes_out"`
	PacketsIn  uint64 `json:"packets_in"`
	PacketsOut uint64 `json:"packets_out"`
	Dropped    uint64 `json:"dropped"`
}

func readMachine(fs procfs.FS) (machine, error) {
	stat, err := fs.Stat()
	if err != nil {
		return machine{}, err
	}
	c := stat.CPUTotal
	m := machine{Cores: len(stat.CPU), Stalled: map[string]float64{}, Links: map[string]link{}, CPU: map[string]float64{
		"user": c.User + c.Nice, "system": c.System, "interrupts": c.IRQ + c.SoftIRQ, "disk": c.Iowait, "idle": c.Idle, "withheld": c.Steal,
	}}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if pressure, err := fs.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			m.Stalled[resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	links, err := fs.NetDev()
	if err != nil {
		return machine{}, err
	}
	for name, l := range links {
		if l.RxPackets+l.TxPackets > 0 {
			m.Links[name] = link{l.RxBytes, l.TxBytes, l.RxPackets, l.TxPackets, l.RxDropped + l.TxDropped}
		}
	}
	self, err := fs.Self()
	if err != nil {
		return machine{}, err
	}
	protocols, err := self.Snmp()
	if err != nil {
		return machine{}, err
	}
	m.Resent = protocols.RetransSegs
	m.Disks, err = readDisks()
	return m, err
}

func readDisks() (map[string]disk, error) {
	fs, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	devices, err := fs.ProcDiskstats()
	disks := map[string]disk{}
	for _, d := range devices {
		if d.ReadIOs+d.WriteIOs > 0 {
			disks[d.DeviceName] = disk{float64(d.IOsTotalTicks) / 1000, d.ReadSectors * sectorBytes, d.WriteSectors * sectorBytes}
		}
	}
	return disks, err
}
