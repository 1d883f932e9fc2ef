package cluster

import (
	"context"
	"errors"
	"io"

	"github.com/fanlight/fanlight/internal/follow/cluster/peer"
)

// Ask gives what a peer's Config.Answer says to a question.
func (c *Cluster) Ask(ctx context.Context, address string, question []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answer, err := c.network.Open(ctx, address, peer.Request{Kind: peer.Question, Question: question}, func(int) {})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(answer)
}

func (c *Cluster) answer(ctx context.Context, question []byte, sender *peer.Sender) error {
	if c.config.Answer == nil {
		return errors.New("this node answers no questions")
	}
	_, err := sender.Write(c.config.Answer(ctx, question))
	return err
}
