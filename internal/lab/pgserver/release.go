package pgserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strconv"
)

// RestartAs starts the server from a copy of its program that gives another server_version_num, and is otherwise the same.
func (s *Server) RestartAs(ctx context.Context, number int) error {
	text, err := s.Ask(ctx, "SHOW server_version_num")
	if err != nil {
		return err
	}
	present, err := strconv.Atoi(text)
	if err != nil {
		return err
	}
	program, err := os.ReadFile(filepath.Join(s.bin, "postgres"))
	if err != nil {
		return err
	}
	if bytes.Count(program, fixedSetting(present)) != 1 {
		return errors.New("the server's program does not show where it has server_version_num")
	}
	s.Stop()
	home := s.Path("program")
	if s.bin != filepath.Join(home, "bin") {
		if err := linkInstallation(filepath.Dir(s.bin), home); err != nil {
			return err
		}
		s.bin = filepath.Join(home, "bin")
	}
	path := filepath.Join(s.bin, "postgres")
	if err := os.Remove(path); err != nil { // Writing would follow the link.
		return err
	}
	if err := os.WriteFile(path, bytes.Replace(program, fixedSetting(present), fixedSetting(number), 1), 0o755); err != nil {
		return err
	}
	return s.Restart(ctx)
}

// fixedSetting is how the program holds a setting's default, least and greatest value.
func fixedSetting(number int) []byte {
	return bytes.Repeat(binary.NativeEndian.AppendUint32(nil, uint32(number)), 3)
}

// linkInstallation makes a directory bin of links, and links to all that lies beside the real one.
func linkInstallation(from, to string) error {
	for _, dir := range []string{"", "bin"} {
		entries, err := os.ReadDir(filepath.Join(from, dir))
		if err = errors.Join(err, os.Mkdir(filepath.Join(to, dir), 0o755)); err != nil {
			return err
		}
		for _, entry := range entries {
			if name := filepath.Join(dir, entry.Name()); name != "bin" {
				if err := os.Symlink(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
